"""A shop behind the middleware, in Flask, Django and FastAPI: see idempotency_test.go. Each function makes one application."""
import asyncio
import os
import time
from collections.abc import Iterator
from typing import Any
from urllib.request import urlopen

import verdict
from verdict.idempotency import ASGIMiddleware, WSGIMiddleware

OCTETS, METHODS = "application/octet-stream", ["GET", "POST", "PUT"]
urlpatterns: list[object] = []


def pay(how: str, order: str, request: bytes) -> tuple[int, dict[str, str], Any]:
    """Return the status, the headers, and a body that may be a stream."""
    with urlopen(f"{os.environ['BANK']}?order={order}") as answer:
        run = answer.read()
    if how == "crash":
        raise RuntimeError(how)

    def stream() -> Iterator[bytes]:
        yield run + request
        if how == "break":
            raise RuntimeError(how)
        yield from [run + request] * 2

    def batch() -> Iterator[bytes]:
        for _ in range(100):
            time.sleep(0.002)
            yield bytes(10_000)
        urlopen(f"{os.environ['BANK']}?order={order}-end").close()

    headers = {"x-run": run.decode(), "content-type": OCTETS}
    if how == "batch":
        return 201, headers, batch()
    if how == "cut":
        headers |= {"content-length": "1000"}
    return (int(how), headers, b"" if how == "204" else run + request) if how.isdigit() else (201, headers, stream())


def with_cookies(response: Any) -> Any:
    response.set_cookie("a", "1")
    response.set_cookie("b", "2")
    return response


def wrap(app: Any) -> object:
    client = verdict.Client()
    for _ in range(2):
        app = WSGIMiddleware(app, client, "keys/", lambda environ: environ.get("HTTP_CUSTOMER"))

    def retrying(environ: dict[str, Any], start_response: Any) -> Any:
        try:
            return app(environ, start_response)
        except RuntimeError:
            if "again" not in environ["QUERY_STRING"]:
                raise
        return app(environ, start_response)

    return retrying


def flask() -> object:
    from flask import Flask, Response, request

    def view(how: str) -> Any:
        status, headers, body = pay(how, request.args["order"], request.get_data())
        return with_cookies(Response(body, status, headers))

    app = Flask(__name__)
    app.add_url_rule("/<how>", view_func=view, methods=METHODS)
    app.wsgi_app = wrap(app.wsgi_app)
    return app


def django() -> object:
    from django.conf import settings
    from django.core.wsgi import get_wsgi_application
    from django.http import HttpResponse, StreamingHttpResponse
    from django.urls import path

    def view(request: Any, how: str) -> Any:
        status, headers, body = pay(how, request.GET["order"], request.body)
        return with_cookies((HttpResponse if isinstance(body, bytes) else StreamingHttpResponse)(body, status=status, headers=headers))

    settings.configure(ROOT_URLCONF=__name__, ALLOWED_HOSTS=["127.0.0.1"], SECRET_KEY="unused")
    urlpatterns.append(path("<how>", view))
    return wrap(get_wsgi_application())


def fastapi() -> object:
    from fastapi import FastAPI, Request, Response
    from fastapi.responses import StreamingResponse

    async def view(how: str, order: str, request: Request) -> Any:
        status, headers, body = await asyncio.to_thread(pay, how, order, await request.body())
        return with_cookies((Response if isinstance(body, bytes) else StreamingResponse)(body, status, headers))

    async def customer(scope: Any) -> Any:
        return Request(scope).headers.get("customer")

    app = FastAPI()
    app.add_api_route("/{how}", view, methods=METHODS)
    client, outer = verdict.AsyncClient(), FastAPI()
    for _ in range(2):
        app.add_middleware(ASGIMiddleware, client=client, prefix="keys/", customer=customer)
    outer.mount("/accounts/{account}", app)
    outer.mount("", app)
    return outer
