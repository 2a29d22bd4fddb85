"""The folder in which a script's nodes live."""
import glob
import os
import shutil


def discard(folder):
    """Removes it. The nodes' logs are first copied to the folder in $NODE_LOGS, if that is set."""
    if kept := os.environ.get("NODE_LOGS"):
        kept = os.path.join(kept, os.path.basename(folder))
        os.makedirs(kept, exist_ok=True)
        for log in filter(os.path.isfile, glob.glob(f"{folder}/*.log")):
            shutil.copy(log, kept)
    shutil.rmtree(folder, ignore_errors=True)
