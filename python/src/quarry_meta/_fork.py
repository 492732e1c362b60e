"""Keeps a forked process from closing its parent's connections.

A child shares the parent's sockets and epoll set. If its garbage collector closed an inherited
connection, that would end the parent's TLS session, or leave the parent deaf on that socket.
"""

import ctypes
import os
import weakref

_protected: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()
_forking: list[list[object]] = []


def protect(holder: object) -> None:
    """No process that is forked while this holder of connections lives will ever free it."""
    _protected[id(holder)] = holder


def _keep_for_good() -> None:
    # A reference from Python would be dropped when the interpreter exits.
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(_forking.copy()))


if hasattr(os, "register_at_fork"):
    # The references are taken before the fork, since fsspec's own hook drops its file systems.
    os.register_at_fork(before=lambda: _forking.append([ref() for ref in _protected.valuerefs()]),
                        after_in_parent=_forking.pop, after_in_child=_keep_for_good)
