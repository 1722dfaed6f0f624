# Builds and installs libporthold:  make -C crates/porthold-ffi install prefix=/usr/local

prefix = /usr/local
libdir = $(prefix)/lib
includedir = $(prefix)/include
CARGO = cargo
CARGO_FLAGS = -p porthold-ffi

root = $(abspath ../..)
output_directory = $(or $(CARGO_TARGET_DIR),target)/release
version = $(shell sed -n 's/^version = "\(.*\)"/\1/p' $(root)/Cargo.toml)

.PHONY: all install

all:
	cd $(root) && $(CARGO) build --release --locked $(CARGO_FLAGS)

install: all
	install -d $(DESTDIR)$(libdir)/pkgconfig $(DESTDIR)$(includedir)
	install -m 644 $(root)/include/porthold.h $(DESTDIR)$(includedir)
	cd $(root) && install -m 644 $(output_directory)/libporthold_ffi.a $(DESTDIR)$(libdir)/libporthold.a
	cd $(root) && install $(output_directory)/libporthold_ffi.so $(DESTDIR)$(libdir)/libporthold.so.0
	ln -sf libporthold.so.0 $(DESTDIR)$(libdir)/libporthold.so
	sed 's|@libdir@|$(libdir)|; s|@includedir@|$(includedir)|; s|@version@|$(version)|' \
	    porthold.pc.in > $(DESTDIR)$(libdir)/pkgconfig/porthold.pc
