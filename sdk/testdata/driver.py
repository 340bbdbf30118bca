"""Answers each line of standard input, which is a command of rules_test.go, with one line."""

import dataclasses
import json
import os
import sys

from cervane import CervaneError, Client, Obligation, Position


def fail_to_save(_):
    raise OSError("the disk is full")


addresses = os.environ["CERVANE_ADDRESS"].split(",")
client = Client(addresses, os.environ["CERVANE_TOKEN"], os.environ["CERVANE_CA_FILE"], on_renewal=fail_to_save)
stored_position = json.dumps(dataclasses.asdict(Position(start_time_ms=1)))


def store_position(position):
    global stored_position
    stored_position = json.dumps(dataclasses.asdict(position))


def run_command(command, argument="1"):
    if command == "post":
        debts = [Obligation(str(index), 1, "bob", 1) for index in range(int(argument))]
        for error in filter(None, client.post_obligations(debts)):
            raise error
    elif command == "batch":
        result = client.call_method("WriteBatch", {"writes": [{}]})["results"][0]
        return result["error"]["code"] if result.get("error") else f"resent={str(result['resent']).lower()}"
    elif command == "remove":
        client.call_method("RemoveMember", {})
    elif command == "follow":
        position = Position(**json.loads(stored_position))
        for event in client.follow_events(position, on_progress=store_position):
            store_position(position)
            return event.id
    elif command == "follow-until":
        position = Position(**json.loads(stored_position))
        list(client.follow_events(position, {int(argument): 1}, on_progress=store_position))
    elif command == "fork" and os.fork():
        # The child answers this command and the later ones.
        os._exit(os.wait()[1])
    return "OK"


for line in sys.stdin:
    try:
        print(run_command(*line.split()), flush=True)
    except CervaneError as error:
        print(f"{error} is_verdict={str(error.is_verdict).lower()}", flush=True)
