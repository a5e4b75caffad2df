"""The feed's Makefile, under a few lines that stand in for OpenWrt's SDK."""

import re
import shutil
import subprocess
from pathlib import Path

from rig import SOURCE

SDK = """
ARCH := aarch64
INCLUDE_DIR := $(TOPDIR)
INSTALL_DIR := install -d -m0755
INSTALL_DATA := install -m0644
"""
PACKAGE_MK = """
define BuildPackage
$(Package/$(1))
export POSTINST = $$(Package/$(1)/postinst)
all:
\t$(Build/Compile)
\t$(call Package/$(1)/install,$(TOPDIR)/root)
\t@echo "$$$$POSTINST" >$(TOPDIR)/postinst
\t@echo '$(PKG_VERSION) $$(DEPENDS)' >$(TOPDIR)/info
endef
"""


def test_the_feed_packs_what_the_ipk_has(tmp_path: Path) -> None:
    clone, sdk = tmp_path / "clone", tmp_path / "sdk"
    shutil.copytree(SOURCE / "packaging", clone / "packaging")
    shutil.copy(SOURCE / "CMakeLists.txt", clone)
    sdk.mkdir()
    (sdk / "rules.mk").write_text(SDK)
    (sdk / "package.mk").write_text(PACKAGE_MK)
    (sdk / "feed").symlink_to(clone / "packaging/openwrt/feed")
    make = ["make", "-C", f"{sdk}/feed/tidemesh", f"TOPDIR={sdk}"]
    assert "First run" in subprocess.run(make, capture_output=True, text=True).stderr

    (version,) = re.findall(r"project\(tidemesh VERSION (\S+)", (SOURCE / "CMakeLists.txt").read_text())
    (clone / "build/cross").mkdir(parents=True)
    subprocess.run(["tar", "-czf", clone / f"build/cross/tidemesh_{version}_aarch64.tar.gz",
                    "-C", SOURCE / "packaging/openwrt/files", "."], check=True)
    subprocess.run(make, check=True)
    assert (sdk / "root/etc/init.d/tidemesh").exists() and (sdk / "root/etc/tidemesh/tidemesh.toml").exists()
    control = SOURCE / "packaging/openwrt/control"
    assert (sdk / "postinst").read_text() == (control / "postinst").read_text()
    (depends,) = re.findall(r"Depends: (.*)", (control / "control").read_text())
    packed_version, _, *needs = (sdk / "info").read_text().split()
    assert packed_version == version and needs == ["+" + name for name in depends.split(", ")]
