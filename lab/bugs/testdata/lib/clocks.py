"""A build of the program whose clock can be wrong."""
import atexit
import os
import shutil
import tempfile
import time

from swarm import sh


def skewed_program():
    """Returns $TIDELINE_SKEWED, or else builds that. Its clock is off by $CLOCK_SKEW seconds."""
    if not os.environ.get("TIDELINE_SKEWED"):
        folder = tempfile.mkdtemp()
        atexit.register(shutil.rmtree, folder)
        sh("scripts/build-skewed", f"{folder}/tideline")
        os.environ["TIDELINE_SKEWED"] = f"{folder}/tideline"
    return os.environ["TIDELINE_SKEWED"]


def avoid_the_months_end():
    """Has all nodes run ten days ahead from the 24th on, since what is left of a monthly budget is then no longer scarce, and may start afresh."""
    skew = int(os.environ.get("CLOCK_SKEW", 0))
    if time.gmtime(time.time() + skew).tm_mday >= 24:
        os.environ.update(TIDELINE=skewed_program(), CLOCK_SKEW=str(skew + 10 * 86400))
