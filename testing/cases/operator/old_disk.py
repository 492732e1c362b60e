"""Takes an image of a sole voter's machine, and later starts the voter from it."""
from rig import *


def take_image(cluster):
    voter = cluster.voters[0]
    voter.stop()
    shutil.copytree(voter.home, cluster.rig.dir / "image")
    cluster.start()


def start_from_image(cluster):
    voter = cluster.voters[0]
    voter.kill()
    shutil.rmtree(voter.home)
    shutil.copytree(cluster.rig.dir / "image", voter.home)
    for mark in glob.glob(f"/dev/shm/quarry-meta-{getpass.getuser()}/{cluster.id}.*"):
        os.unlink(mark)
    return cluster.start()


def restored(rig, backup):
    cluster = Cluster(rig, "restored", listeners=0)
    rig.cli("restore", backup, "--config", cluster.voters[0].config, check=True)
    return cluster.start()
