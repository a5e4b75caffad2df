# An OpenWrt package of tidemeshd and tidemeshctl. UNTESTED: it has not been built with an OpenWrt SDK, nor run
# on hardware. See docs/install.md.

include $(TOPDIR)/rules.mk

PKG_NAME:=tidemesh
PKG_VERSION:=0.5.0
PKG_RELEASE:=1
PKG_LICENSE:=MIT
PKG_LICENSE_FILES:=LICENSE
PKG_BUILD_DEPENDS:=boost nlohmannjson libb2 tomlplusplus cli11 libfmt
PKG_BUILD_FLAGS:=no-mips16

# This folder is linked into package/, and builds the checkout that holds it.
USE_SOURCE_DIR:=$(realpath $(CURDIR)/../..)

include $(INCLUDE_DIR)/package.mk
include $(INCLUDE_DIR)/cmake.mk
include $(INCLUDE_DIR)/bpf.mk

CMAKE_BINARY_SUBDIR:=build/openwrt
CMAKE_OPTIONS += -DTIDEMESH_LAB=OFF -DTIDEMESH_TESTS=OFF -DTIDEMESH_STATIC=OFF -DBPF_COMPILER=$(CLANG)

define Package/tidemesh
  SECTION:=net
  CATEGORY:=Network
  SUBMENU:=Routing and Redirection
  TITLE:=Mesh router that lets phones keep their address while they roam
  DEPENDS:=@IPV6 +libstdcpp +libatomic +libnettle +libb2 +zlib +libbpf +libmnl +nftables +kmod-nft-nat +kmod-nft-fib \
	+kmod-sched-core +kmod-sched-bpf $(BPF_DEPENDS)
endef

define Package/tidemesh/conffiles
/etc/tidemesh/
endef

define Package/tidemesh/install
	$(INSTALL_DIR) $(1)/usr/bin $(1)/etc/init.d $(1)/etc/tidemesh
	$(INSTALL_BIN) $(PKG_INSTALL_DIR)/usr/bin/tidemeshd $(PKG_INSTALL_DIR)/usr/bin/tidemeshctl $(1)/usr/bin/
	$(INSTALL_BIN) ./files/tidemesh.init $(1)/etc/init.d/tidemesh
	$(INSTALL_CONF) $(PKG_BUILD_DIR)/packaging/tidemesh.toml $(1)/etc/tidemesh/
	# /var is in RAM on OpenWrt, and leases must outlive a power cut.
	echo 'state_dir = "/etc/tidemesh/state"' >> $(1)/etc/tidemesh/tidemesh.toml
	echo 'control_socket = "/var/run/tidemesh/control"' >> $(1)/etc/tidemesh/tidemesh.toml
endef

$(eval $(call BuildPackage,tidemesh))
