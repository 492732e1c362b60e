"""What a job's listings have shown it, by which a removal tells the files that came later."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from operator import itemgetter

from fsspec.utils import glob_translate

from ._infos import Info

Types = dict[str, str]
"""The type of each of a folder's entries, by its path."""
_name_and_type = itemgetter("name", "type")
_EARLIER_TREES = 3


@dataclass
class _Listing:
    """One listing or glob, by folder. A folder that is left out had no entry that it covers."""

    covers: Callable[[str], object]
    first: dict[str, Types]
    latest: dict[str, Types]
    forgotten: set[str] = field(default_factory=set)

    def lacked(self, path: str, is_folder: bool) -> bool:
        folder = _parent(path)
        if path.endswith("/"):  # A pattern can match a folder's marker, which no glob at that depth lists.
            return False
        return (folder not in self.forgotten and path not in self.first.get(folder, ())
                and bool(self.covers(path) or is_folder and self.covers(path + "/")))


@dataclass
class _Tree:
    """What was there at a node's glob, matched or not, in the folders that s3fs would have listed for it."""

    depth: float
    """The most slashes that an entry of those folders has."""
    present: set[str]
    at_ms: int | None
    """The glob's time, if the tree was too large to read, so that `present` has only the matches."""
    forgotten: set[str] = field(default_factory=set)

    def lacked(self, path: str) -> bool:
        """Of a large tree, any folder may have been there."""
        folder = _parent(path)
        return (path not in self.present and folder not in self.forgotten
                and (folder in self.present or self.at_ms is not None)
                and path.count("/") <= self.depth)

    def completed_by(self, modified_ms: Mapping[str, int]) -> "_Tree":
        if self.at_ms is None:
            return self
        older = _with_folders(path for path, ms in modified_ms.items() if ms <= self.at_ms)
        return _Tree(self.depth, self.present | older, None, self.forgotten)


class Listed:
    """As in s3fs's cache, a folder's first listing counts until it is forgotten. It answers no read."""

    def __init__(self) -> None:
        # By the folder at which they begin, and then by their pattern, which is empty for a whole folder.
        self._listings: dict[str, dict[str, _Listing]] = {}
        # By the folder at which they begin.
        self._trees: dict[str, list[_Tree]] = {}
        self._used: dict[str, set[str]] = defaultdict(set)

    def note_folder(self, folder: str, infos: list[Info], replace: bool) -> None:
        if replace:
            self._listings.get(folder, {}).pop("", None)
            self._forget_in_trees(folder)
        if infos:
            self._note(folder, "", lambda path: _parent(path) == folder, {folder: infos})

    def note_glob(self, root: str, pattern: str, matches: Mapping[str, list[Info]], replace: bool) -> None:
        if replace:
            for folder in {root, *matches}:
                self._listings.pop(folder, None)
                self._trees.pop(folder, None)
                self._forget_in_trees(folder)
        self._note(root, pattern, re.compile(glob_translate(pattern)).match, matches)

    def needs_tree(self, root: str, pattern: str) -> bool:
        return all(tree.forgotten or tree.depth < _depth(pattern) for tree in self._trees.get(root, ()))

    def note_tree(self, root: str, pattern: str, paths: Iterable[str], at_ms: int | None) -> None:
        """`paths` are all that are below `root`, or with `at_ms` only those that the glob matched then."""
        tree = _Tree(_depth(pattern), _with_folders([root, *paths]), at_ms)
        self._trees[root] = [*self._trees.get(root, [])[-_EARLIER_TREES:], tree]

    def _note(self, root: str, pattern: str, covers: Callable[[str], object],
              by_folder: Mapping[str, list[Info]]) -> None:
        shown = {folder: dict(map(_name_and_type, infos)) for folder, infos in by_folder.items()}
        listings = self._listings.setdefault(root, {})
        listing = listings.setdefault(pattern, _Listing(covers, dict(shown), shown))
        listing.latest = shown
        listing.first.update({folder: shown[folder] for folder in listing.forgotten & shown.keys()})
        listing.forgotten.clear()

    def note_use(self, path: str) -> None:
        """The job has read, copied or written this file."""
        if self._late_parts(path, "", self._trees) or self.undated([path]):
            self._used[_parent(path)].add(path)

    def forget(self, path: str | None) -> None:
        """This folder and those that hold it, or everything."""
        if path is None:
            self._listings.clear()
            self._trees.clear()
            self._used.clear()
            return
        folders = [path, *_ancestors(path)]
        for depth, root in enumerate(folders, 1):
            self._used.pop(root, None)
            self._forget_in_trees(root)
            listings = self._listings.get(root, {})
            listings.pop("", None)
            for listing in list(listings.values()):
                listing.forgotten.update(folders[:depth])
                for folder in folders[:depth]:
                    listing.first.pop(folder, None)
            if not listings:
                self._listings.pop(root, None)

    def _forget_in_trees(self, folder: str) -> None:
        for root in (folder, *_ancestors(folder)):
            for tree in self._trees.get(root, ()):
                tree.forgotten.add(folder)

    def undated(self, paths: list[str]) -> list[str]:
        """Those of which only their time can tell whether they came after a glob."""
        return [path for path in paths
                if any(tree.at_ms is not None and path not in tree.present
                       for root in _ancestors(path) for tree in self._trees.get(root, ()))]

    def removable(self, root: str, paths: list[str], modified_ms: Mapping[str, int]) -> list[str]:
        """Of a pattern's matches below `root`, all but the files that came after a listing and are unused.

        One that only a later listing has shown may or may not have been dealt with, so it is refused. So is
        an unseen one of which only its time says that it is old, since a writer may give any time.
        `modified_ms` has the times of the files that are `undated`.
        """
        trees = {top: [tree.completed_by(modified_ms) for tree in self._trees.get(top, ())]
                 for top in {folder for path in paths for folder in _ancestors(path)}}
        chosen = []
        for path in paths:
            late = self._late_parts(path, root, trees)
            if path in self._used.get(_parent(path), ()):
                chosen.append(path)
            elif not late:
                if path in modified_ms and self._may_be_late(path, root):
                    raise _refusal(f"{path} may have arrived after the job's narrower glob")
                chosen.append(path)
            elif all(map(self._shown_type, late)) and self._shown_type(path) != "directory":
                raise _refusal(f"{path} arrived after its folder was first listed")
        return chosen

    def _may_be_late(self, path: str, root: str) -> bool:
        return not self._shown_type(path) and bool(self._late_parts(path, root, self._trees))

    def _late_parts(self, path: str, root: str, trees: Mapping[str, Sequence[_Tree]]) -> list[str]:
        """Those of the path and its folders below `root` that a listing would have shown, if there."""
        return [part for part in (path, *_ancestors(path)) if len(part) > len(root)
                and (any(listing.lacked(part, part != path) for listing in self._above(part))
                     or any(tree.lacked(part) for top in _ancestors(part) for tree in trees.get(top, ())))]

    def _shown_type(self, path: str) -> str | None:
        folder = _parent(path)
        return next((shown[folder][path] for listing in self._above(path)
                     for shown in (listing.latest, listing.first) if path in shown.get(folder, ())), None)

    def _above(self, path: str) -> Iterator[_Listing]:
        for root in _ancestors(path):
            if listings := self._listings.get(root):
                yield from list(listings.values())  # A file that is closed forgets from its own thread.


def _refusal(cause: str) -> OSError:
    return OSError(f"nothing was removed, since {cause}, and has not been read or copied. Name the files to"
                   " remove, or call invalidate_cache() to remove all that match")


def _depth(pattern: str) -> float:
    return math.inf if "**" in pattern else pattern.rstrip("/").count("/")


def _with_folders(paths: Iterable[str]) -> set[str]:
    found = set(paths)
    for folder in set(map(_parent, found)):
        found.update([folder, *_ancestors(folder)])
    return found


def _parent(path: str) -> str:
    return path.rpartition("/")[0]


def _ancestors(path: str) -> Iterator[str]:
    while path := _parent(path):
        yield path
