package protocol

// Fills says that under any boost a battery charges until it is full, as its caps allow.
const Fills Abilities = 16
