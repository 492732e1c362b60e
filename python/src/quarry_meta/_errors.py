class QuarryError(Exception):
    """A call failed. `code` is the JSON API's name for the error."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code

    def __str__(self) -> str:
        return "{}: {}".format(*self.args)


class Unavailable(QuarryError):
    """No node answered in time. Try again later."""


class NotServed(QuarryError):
    """Listeners do not answer for this bucket, key or endpoint. Ask the store over S3."""


class SnapshotLost(QuarryError):
    """The snapshot has ended, as when its node restarts. Open another."""
