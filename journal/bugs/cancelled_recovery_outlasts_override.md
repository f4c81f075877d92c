# A cancelled plan held a home once its override ended

- **Status:** fixed
- **Found by:** the review of 1dd69348, from an overridden device that kept an amended plan for three hours
- **How it showed:** In the owner's rig, four overrides crossed an amendment's plans, and the event was then cancelled. The homes were not outstanding. Once their overrides ended, they were held off for two to four hours each, even on a roomy transformer.
- **Cause:** An override lasts as long as the plan that the device then had. The reconciler left an overridden device alone unless a plan's cut outlasted the override, though its recovery could too.
- **Fix:** After a cancel or a shortening it goes by the plan's end. A plan that ends within the override holds nobody, so it is still kept, and is not outstanding.
- **Test:** `TestACancelTakesBackTheRecoveryThatOutlastsAnOverride` in internal/decide/owner
