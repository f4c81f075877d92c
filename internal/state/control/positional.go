package control

// Format is the first byte of a stamp, read as the host still reads it.
const Format = 4
