# be3: a seccomp filter could have instructions that Linux refuses

**How it showed.** `BPF_NEG|BPF_X` was admitted. So were 40 more of the first 512 codes, among them `BPF_JA|BPF_X` and `BPF_LDX|BPF_ABS`.

**Found by** a model that tested calls, as a lead about the first.

**Cause.** The library that decodes filters overlooks some bits of a code, and takes a load from `SKF_AD_OFF + 1` for one of the length.

**Fix.** `compile` checks those bits.

**Test.** `filters_have_only_the_instructions_of_linux` in guest/tests/confine.c tries all 512, on Linux too.

**Cost.** None.
