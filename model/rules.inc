// Each model numbers its rules. The verifier leaves out the one that WEAKEN names, and must then find a fault.
byte weakened;
#define keeps(rule) (weakened != rule)

inline read_weakened() {
  c_code { now.weakened = atoi(getenv("WEAKEN")); }
}
