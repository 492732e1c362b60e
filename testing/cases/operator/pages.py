"""Flips a bit in the first page of Ledgerview's tables, while no mirror runs."""
from rig import *


def flip(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 0 if CONTROL else 1
    path.write_bytes(content)


def spoil(views, tables):
    if isinstance(views, Sqlite):
        root = "SELECT (rootpage - 1) * page_size FROM sqlite_master, pragma_page_size WHERE name = 'ledgerview_%s'"
        for offset in [views.query(root % table)[0][0] for table in tables]:
            flip(Path(views.url), offset)
        return
    paths = [views.query(f"SELECT pg_relation_filepath('ledgerview_{table}')")[0][0] for table in tables]
    views.stop(signal.SIGINT)
    for path in paths:
        flip(views.home / path, 8180)
    views.start()
    wait_for("PostgreSQL", lambda: views.query("SELECT 1"))


def try_query(views, sql):
    with suppress(sqlite3.DatabaseError):
        return views.query(sql)
