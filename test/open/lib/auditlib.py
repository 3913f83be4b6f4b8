"""Plays a scene of audit/run as a script of test/open."""
import os
import subprocess
import sys
import tempfile
from typing import NoReturn


def play(scene: str) -> NoReturn:
    """Exits 1 if deadlines alone were missed, beyond doubt. The control has the same load, and only kills a node."""
    scene = "peak-kill.all" if os.environ.get("CONTROL") else scene
    env = {name: value for name, value in os.environ.items() if name != "VERDICT_BIN"}  # the audit builds its own, with faults of disks
    with tempfile.TemporaryDirectory(prefix="verdict-audit-") as out:
        said = subprocess.run([f"{env['VERDICT_SOURCE']}/audit/run", scene], env=env | {"OUT": out}, text=True, stdout=subprocess.PIPE).stdout
    line = next((line for line in said.splitlines() if line.split()[1:2] == [scene]), "the scene was not played")
    print(line)
    sys.exit({"pass": 0, "late": 1}.get(line.split()[0], 2))
