"""A company's root and intermediate, made by openssl, and the manual's steps to move a cluster to them."""
import hashlib
from common import *


def openssl(rig, *words):
    return subprocess.run(["openssl", *words], cwd=rig.dir, check=True, capture_output=True).stdout


def make_authority(rig, key_id=hashlib.sha1, extension=""):
    """Writes ca.key and chain.pem. The intermediate's key identifier is the first 160 bits of that hash of its key."""
    curve = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
    openssl(rig, "req", "-x509", *curve, "-keyout", "root.key", "-out", "root.pem", "-subj", "/CN=Root", "-days", "3650")
    openssl(rig, "req", "-new", *curve, "-keyout", "ca.key", "-out", "ca.csr", "-subj", "/CN=Metadata")
    point = openssl(rig, "pkey", "-in", "ca.key", "-pubout", "-outform", "DER")[-65:]
    (rig.dir / "extensions").write_text("basicConstraints=critical,CA:true,pathlen:0\nkeyUsage=critical,keyCertSign,cRLSign\n"
                                        f"subjectKeyIdentifier={key_id(point).hexdigest()[:40]}\n{extension}\n")
    own = openssl(rig, "x509", "-req", "-in", "ca.csr", "-CA", "root.pem", "-CAkey", "root.key", "-days", "900", "-extfile", "extensions")
    (rig.dir / "chain.pem").write_bytes(own + (rig.dir / "root.pem").read_bytes())


def replace_authority(rig, site):
    """Returns what a step said if it refused, and otherwise nothing."""
    for step, files in ((["trust", "--certificate", "chain.pem", "--key", "ca.key"], ["ca.pem"]),
                        (["issue"], ["certificate.pem", "revoked.txt"]), (["retire"], ["ca.pem"])):
        done = rig.cli("credentials", "replace-authority", site.folder, *step)
        say(step[0], brief(done))
        if done.returncode:
            return f"{step[0]} refused the authority: {brief(done)}"
        site.hand_out(*files)
        time.sleep(3)


def https(site, node):
    """The status of /readyz for a client that verifies the node as the manual says, or its error."""
    trusted = ssl.create_default_context(cafile=site.folder / "admin" / "https-ca.pem")
    link = http.client.HTTPSConnection("127.0.0.1", node.port + 1, timeout=5, context=trusted)
    try:
        link.request("GET", "/readyz")
        return link.getresponse().status
    except OSError as e:
        return str(e)
    finally:
        link.close()
