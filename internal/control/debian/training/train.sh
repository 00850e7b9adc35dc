# Gives the compilers, the assembler and the linker enough ordinary work for the translator to learn their hot paths.
mkdir /tmp/train && cd /tmp/train || exit
cat >Makefile <<'END'
c := $(basename $(notdir $(wildcard $(SOURCES)/workloads/*.c)))
all: $(foreach how,O2 O3 Os,sample.$(how).out $(c:%=%.$(how).o))
define level
%.$1.o: $(SOURCES)/workloads/%.c; gcc -$1 -g -w -c $$< -o $$@
sample.$1.out: $(SOURCES)/sample.cc; g++ -std=c++20 -$1 -g $$< -o $$@
endef
$(foreach how,O2 O3 Os,$(eval $(call level,$(how))))
END
make -s -j8 SOURCES="$1"
