# A package for OpenWrt's SDK, which makes an .apk of it from 25.12 on. See docs/install.md.
# It wraps the static program of ../../make-packages, since OpenWrt's feeds lack three of its libraries.
include $(TOPDIR)/rules.mk

# The SDK reaches this folder by links.
TIDEMESH_ROOT:=$(abspath $(realpath $(CURDIR))/../../../..)
TIDEMESH_CONTROL:=$(TIDEMESH_ROOT)/packaging/openwrt/control

PKG_NAME:=tidemesh
PKG_VERSION:=$(shell sed -n 's/^project.tidemesh VERSION \([0-9.]*\) .*/\1/p' $(TIDEMESH_ROOT)/CMakeLists.txt)
PKG_RELEASE:=1
PKG_LICENSE:=MIT AND LGPL-3.0-or-later

TIDEMESH_FILES:=$(TIDEMESH_ROOT)/build/cross/tidemesh_$(PKG_VERSION)_$(ARCH).tar.gz
PKG_FILE_DEPENDS:=$(wildcard $(TIDEMESH_FILES))

include $(INCLUDE_DIR)/package.mk

# It is stripped already.
RSTRIP:=:

define Package/tidemesh
  SECTION:=net
  CATEGORY:=Network
  TITLE:=Mesh router that lets phones keep their address while they roam
  DEPENDS:=@(aarch64||mips||mipsel) +kmod-sched-core +kmod-sched-bpf +nftables +kmod-nft-nat +kmod-nft-fib \
    +kmod-nft-bridge \
    +kmod-nf-conntrack-netlink
endef

Package/tidemesh/description=A mesh router that lets phones keep their address while they roam.
Package/tidemesh/conffiles=$(file <$(TIDEMESH_CONTROL)/conffiles)
Package/tidemesh/postinst=$(file <$(TIDEMESH_CONTROL)/postinst)
Package/tidemesh/prerm=$(file <$(TIDEMESH_CONTROL)/prerm)

define Build/Compile
	test -f $(TIDEMESH_FILES) || { echo "First run packaging/openwrt/make-packages $(ARCH)" >&2; exit 1; }
endef

define Package/tidemesh/install
	$(INSTALL_DIR) $(1)/etc/tidemesh
	tar -xpzf $(TIDEMESH_FILES) --no-same-owner -C $(1)
	$(INSTALL_DATA) $(TIDEMESH_ROOT)/packaging/tidemesh.toml $(1)/etc/tidemesh
endef

$(eval $(call BuildPackage,tidemesh))
