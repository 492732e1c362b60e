"""What calls return."""

from datetime import UTC, datetime, timedelta

from msgspec import Struct

EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MILLISECOND = timedelta(milliseconds=1)


# The garbage collector would walk a million of these again and again, and none can be part of a cycle.
class Object(Struct, frozen=True, gc=False, rename="camel"):
    key: str
    size: int
    etag: str
    storage_class: str
    modified_ms: int
    content_type: str | None = None
    """Only from a stat, and with an S3 key only if the record has whole headers."""
    version_id: str | None = None
    """The store's id of this version. Only from a stat with an S3 key, as for `content_type`."""

    @property
    def modified(self) -> datetime:
        return EPOCH + self.modified_ms * MILLISECOND


class Listing(Struct, frozen=True):
    """Objects and common prefixes, each in the byte order of their names, as of one log index."""

    objects: list[Object]
    prefixes: list[str]
    index: int


class Totals(Struct, frozen=True):
    """The figures of docs/guides/large-prefixes.md, as of one log index."""

    objects: int
    bytes: int
    folders: int
    markers: int
    marker_bytes: int
    index: int
