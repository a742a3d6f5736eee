"""libpq through psycopg and psycopg_pool. drivers_test.go defines the arguments and commands."""
import os
import sys
import threading
import traceback

import psycopg
from psycopg_pool import ConnectionPool

url, worker_count = sys.argv[1], int(sys.argv[2])
INSERT = "INSERT INTO steps (id) VALUES (%s)"
connections, step_counts, is_stopping = [], [0] * worker_count, threading.Event()


def configure_connection(connection):
    connections.append(connection)
    connection.execute("SET app.tenant = acme")


def exit_with_error(failure):
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def run_worker(index):
    while not is_stopping.is_set():
        with pool.connection() as connection:
            with connection.transaction():
                connection.execute(INSERT, [1], prepare=True)
            with connection.pipeline():
                connection.execute(INSERT, [2])
                connection.execute(INSERT, [3])
            with connection.cursor().copy("COPY steps (id) FROM STDIN") as copy:
                copy.write_row([4])
        step_counts[index] += 1


def check_cancel_and_large_value():
    with pool.connection() as connection:
        value = os.urandom(8 << 20)
        assert connection.execute("SELECT %b", [value], binary=True).fetchone()[0] == value
        threading.Timer(0.5, connection.cancel).start()
        try:
            connection.execute("SELECT pg_sleep(60)")
        except psycopg.errors.QueryCanceled:
            return "ok"
    return "the query was not cancelled"


threading.excepthook = exit_with_error
pool = ConnectionPool(url + "&channel_binding=require", min_size=worker_count, kwargs={"autocommit": True}, configure=configure_connection)
workers = [threading.Thread(target=run_worker, args=[index], daemon=True) for index in range(worker_count)]
for worker in workers:
    worker.start()
for command in sys.stdin:
    if command == "stop\n":
        is_stopping.set()
        for worker in workers:
            worker.join()
    print(check_cancel_and_large_value() if command == "check\n" else f"{sum(step_counts)} {len(connections)}", flush=True)
