# Generated messages

## The problem

Every stored or sent type had a `Code` method that listed its fields in order: 136 methods, about 1,200 lines. The bytes had no tags.
So a new field needed a new format, with a test of the format number at the field and at each rule that used it. A dropped field stayed as 31 zero bytes in every device's running totals.
A field left out of its method was silently not stored, and no other program could read the data. The next features add fields to nearly every one of these types.

## Options

1. **Keep the hand-written layouts.**
2. **protoc-gen-go's types in the state itself.** Not built. They have no named units, so watts and minutes would both be `int32`, and each element of a list is a pointer to its own allocation.
3. **protoc-gen-go's types at the edge, with conversions.** Built for two commands: `experiments/messages/protoc-types.patch`, which applies to "forecast, settle, relay, host: use tagged messages".
4. **Tags on the domain structs, and a generator of our own** that writes the same wire format. This ships.

Medians of seven runs taken in turn, on one core of a machine that was busy with other work. Runs of one build differ by up to 1.8 times, so only the bytes, the allocations and gaps of about twofold or more are firm.
An earlier series, at a quieter moment, had the hand-written layouts at about half these times.

| | Hand-written | protoc's types and conversions | Tags |
|---|---|---|---|
| **A booking for 600 homes**, bytes | 26,593 | 27,928 | 27,977 |
| Encoding, µs (allocations) | 121 (1) | 212 (695) | 104 (1) |
| Decoding, µs (allocations) | 421 (965) | 486 (1,737) | 396 (965) |
| **600 devices' reports**, bytes | 4,336 | 4,881 | 4,885 |
| Encoding, µs (allocations) | 21 (1) | 135 (664) | 13 (1) |
| Decoding, µs (allocations) | 73 (34) | 136 (705) | 48 (34) |
| **A shard of 20,000 homes in an event**, MB | 6.9 | Not built | 4.3 |
| Encoding, ms (allocations) | 15.5 (1) | | 12.7 (1) |
| Decoding, ms (allocations) | 51 (226,162) | | 49 (226,164) |
| Places that name a field | 2 | 4 | 1 |
| Lines written by hand | 1,200, and 230 of runtime | 170 for 8 messages | A tag a field; 680 of runtime, 1,140 of generator |
| Lines generated | | 721 for those 8 | 10,650 for 187 |

Tags are as fast as the hand-written code, and cost 5 to 13% more bytes in the log. The snapshot shrinks because zeros are left out; this test's homes have little learned about them, so a real one will shrink less.
protoc's types take twice as long to encode a booking, and three to ten times as long for reports, since each row is allocated twice.

Speed did not decide it: a booking is decoded in under a microsecond a home either way. What did is that a conversion is a second and a third list of the fields, and one that is forgotten there is lost in silence.
At 21 lines a message, conversions would come to about 4,000 lines. The price of tags is a generator to keep, and more lines written by hand than before, though they no longer grow with the messages.

## Sizes of what is kept

Bytes a home, from the benchmarks of `forecast`, `settle` and `owner`, with sections of 600 homes for the saves.

| | Before | After | Why |
|---|---|---|---|
| Learned models, steady thermostats | 145 | 164 | Tags on some 30 numbers a device |
| The same with weekly schedules | 192 | 188 | Not traced |
| Running totals of one event | 100 | 75 | The 31 unused bytes are gone |
| The log, to arm a shard | 97 | 102 | |
| The record, the same | 131 | 146 | Tags and a length on each entry |

Saving models took 0.4 to 0.7 µs a home before and 0.4 to 0.5 after. Restoring took 0.2 to 0.3 and now takes 0.3 to 0.5; with schedules it fell from about 3 to 0.7.
It now decodes a whole section before it changes anything, so taking over a shard of 20,000 homes allocates 33 MB where it took 24. Its time, and that of applying an event, moved by less than the noise.

A list of small structs would pay a tag for every number and a length for every row: 37 bytes for an hour of a load profile that holds 28. So the option `columns` writes one packed list for each field.
Unlike packing the rows end to end, that still lets a row gain a field.

## Smaller decisions

- **The generator type-checks declarations only, and ignores errors.** It must run when the generated files are stale or conflict after a merge, which is just when a loader that compiles would fail. It takes under a second.
- **A kind's number stands beside its type.** The old shared list was a merge conflict for any two people adding a kind. A clash of numbers is now the generator's error.
- **An unknown kind stops a server**, as a later format does. It used to be refused as malformed, which would let that replica part from the others if someone forgot to raise the format.
- **The format is field 1**, so stamped data begins with the byte 8. Old log entries and snapshots begin with 2 or 4, which would be field 0, and no message has that.
- **Truncation is no longer always seen.** The old reader noticed any missing byte, but a message that ends between two fields is valid. The store's checksums and the frames' lengths catch that.
- **The relay's batches of payloads stay framed by hand.** That was not measured against a list of messages: it follows from the reader's copying every `bytes` field, which would be an allocation for each report.
