"""What a router's disk would hold after a kill or a power cut at each sync, rename and removal."""

import contextlib
import os
import shutil
import socket
import stat
import subprocess
from pathlib import Path
from typing import Iterator
from unittest import mock

from .router import Router
from .waiting import repeating

KILL, NOTHING_UNSYNCED, ONLY_NAMES = MISHAPS = ["kill", "power cut", "power cut that keeps renames"]
OWN = ("state", "tidemeshd", "tidemesh.toml", "tidemesh.toml.held", "tidemesh.toml.update")

# By path, parents first: a file's bytes, a link's target, or None for a folder.
Image = dict[str, bytes | str | None]


class Disk:
    """A sync makes one file's bytes last, or one folder's names. All that is there at first has been synced."""

    def __init__(self, router: Router, mishap: str) -> None:
        self._router, self._mishap = router, mishap
        self._files: dict[int, int] = {}  # open, so that no inode is used again
        self._bytes: dict[int, bytes] = {}
        self._names: dict[int, dict[str, int]] = {}
        self._shared: dict[bytes, bytes] = {}
        self._root = self._open(router.folder)
        self.images: list[Image] = []

    def _open(self, path: Path) -> int:
        file = os.open(path, os.O_PATH | os.O_NOFOLLOW)
        inode = os.fstat(file).st_ino
        if self._files.setdefault(inode, file) != file:
            os.close(file)
        return inode

    def _path(self, inode: int) -> Path:
        return Path(f"/proc/self/fd/{self._files[inode]}")

    def _list(self, folder: int) -> dict[str, int]:
        return {path.name: self._open(path) for path in sorted(self._path(folder).iterdir())
                if folder != self._root or path.name in OWN}

    def _read(self, inode: int) -> bytes:
        contents = self._path(inode).read_bytes()
        return self._shared.setdefault(contents, contents)

    def _kind(self, inode: int) -> int:
        return stat.S_IFMT(os.fstat(self._files[inode]).st_mode)

    def _sync(self, inode: int, deep: bool = False) -> None:
        if self._kind(inode) == stat.S_IFREG:
            self._bytes[inode] = self._read(inode)
        elif self._kind(inode) == stat.S_IFDIR:
            self._names[inode] = self._list(inode)
            for child in self._names[inode].values() if deep else []:
                self._sync(child, deep)

    def _image(self, folder: int, prefix: str = "") -> Image:
        image: Image = {}
        names = self._names.get(folder, {}) if self._mishap == NOTHING_UNSYNCED else self._list(folder)
        for name, inode in names.items():
            if self._kind(inode) == stat.S_IFDIR:
                image[prefix + name] = None
                image |= self._image(inode, f"{prefix}{name}/")
            elif self._kind(inode) == stat.S_IFLNK:
                image[prefix + name] = os.readlink("", dir_fd=self._files[inode])
            elif self._mishap == KILL:
                image[prefix + name] = self._read(inode)
            else:
                image[prefix + name] = self._bytes.get(inode, b"")
        return image

    @contextlib.contextmanager
    def watched(self) -> Iterator[None]:
        """Fills `images` for the programs that start in this block. The last is of its end."""
        router, library = self._router, self._router.folder / "each_change.so"
        source = Path(__file__).with_name("each_change.cpp")
        subprocess.run(["c++", "-shared", "-fPIC", "-o", library, source], check=True)
        self._sync(self._root, deep=True)

        def allow_a_change() -> None:
            with contextlib.suppress(TimeoutError, ConnectionError), listener.accept()[0] as line:
                synced = Path(line.recv(4096).decode())
                self.images.append(self._image(self._root))
                if synced.is_relative_to(router.folder) and synced.exists():
                    self._sync(self._open(synced))
                line.send(b".")
                line.recv(1)

        with router.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as listener:
            listener.bind("\0each-change".ljust(108, "\0"))
            listener.listen()
            listener.settimeout(0.1)
            with mock.patch.dict(os.environ, LD_PRELOAD=str(library)), repeating(allow_a_change, 0):
                yield
                router.kill()
        self.images.append(self._image(self._root))
        for file in self._files.values():
            os.close(file)

    def each_image(self, *telling: str) -> Iterator[bool]:
        """Puts each in place that differs in a path with such a start. Says whether it is the last."""
        distinct = {tuple(item for item in image.items() if item[0].startswith(telling)): image
                    for image in self.images}
        assert len(distinct) > 4, "the changes were not seen"
        for image in distinct.values():
            for old in (self._router.folder / name for name in OWN):
                shutil.rmtree(old) if old.is_dir() and not old.is_symlink() else old.unlink(missing_ok=True)
            print({name: len(contents) for name, contents in image.items() if contents is not None})
            for name, contents in image.items():
                path = self._router.folder / name
                if isinstance(contents, bytes):
                    path.write_bytes(contents)
                    path.chmod(0o700)
                elif contents is None:
                    path.mkdir()
                else:
                    path.symlink_to(contents)
            yield image is self.images[-1]
