package swap

// LeastEscrowCap, in minor units, is the cap of a member that may fund no cycle, because 0 means no cap.
const LeastEscrowCap = 1
