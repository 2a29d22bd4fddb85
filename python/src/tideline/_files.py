"""Streams files to and from a node."""

import dataclasses
import hashlib
import io
from collections.abc import Iterator
from typing import BinaryIO

from ._retry import Backoff
from ._transport import Request, Transport
from .errors import Error

_PIECE_BYTES = 256 << 10


def upload(path: str, content: bytes | BinaryIO) -> Request:
    """Makes a request that reads the content afresh for each attempt, from its present offset."""
    source = io.BytesIO(content) if isinstance(content, bytes) else content
    if not source.seekable():
        raise ValueError("the content must be bytes or a file that can seek, since it may have to be sent again")
    start = source.tell()
    size = source.seek(0, io.SEEK_END) - start

    def pieces() -> Iterator[bytes]:
        source.seek(start)
        left = size
        while left:
            if not (piece := source.read(min(left, _PIECE_BYTES))):
                raise Error("the file shrank while it was being sent")
            left -= len(piece)
            yield piece

    headers = {"Content-Type": "application/octet-stream", "Content-Length": str(size)}
    return Request("POST", path, headers=headers, stream=pieces)


def download(transport: Transport, request: Request, seconds: float, out: BinaryIO) -> str:
    """Waits while the node fetches the bytes, and goes on from where a connection broke. Returns the upload."""
    digest, written, backoff = hashlib.sha256(), 0, Backoff(seconds)
    while True:
        try:
            ranged = request.with_header("Range", f"bytes={written}-") if written else request
            with transport.stream(ranged) as response:
                if response.status == 202:  # the node has waited for them already
                    response.read()
                    backoff = Backoff(seconds)
                    continue
                if written and response.status != 206 or "Tideline-Upload" not in response.headers:
                    raise Error("the answer is not the part of a file that was asked for")
                name = str(response.headers["Tideline-Upload"])
                request = dataclasses.replace(request, params={"upload": name})
                while piece := response.read(_PIECE_BYTES):
                    out.write(piece)
                    digest.update(piece)
                    written, backoff = written + len(piece), Backoff(seconds)
                if digest.hexdigest() != response.headers["Tideline-Sha256"]:
                    raise Error("the file does not match its SHA-256")
                return name
        except Error as error:
            if not backoff.wait(error):
                raise
