"""33 simulated nodes lose a zone under more load than they can carry. Clients that time out and resend should get
about as much done as patient ones. It takes some ten minutes."""
import re
import subprocess
from pathlib import Path

from harness import verdict

RUN = ("cargo run -q -p shardline-scale-simulator -- run --variant production --no-drain --clients 600 --nodes 33 --riders 33000"
       " --zones 3 --seconds 4 --fault power-loss@0-4:zone-2 --avoid 2,5,8,11,14,17,20,23,26,29,32 --rate 130000 --timeout-ms")


def rate(timeout):
    ran = subprocess.run([*RUN.split(), str(timeout)], cwd=Path(__file__).parent, capture_output=True, text=True, check=False)
    return int(re.search(r"(\d+) of 130000 a second", ran.stdout)[1])


patient, impatient = rate(1500), rate(400)
verdict(impatient < 0.85 * patient and f"{impatient} commits a second with a timeout of 0.4 s, and {patient} with 1.5 s")
