"""What CI runs."""
import os
import re
import socket
import subprocess
from functools import cache
from pathlib import Path

import junit
from junit import TestClass
from scheduler import Job

MAVEN = "mvn --batch-mode --no-transfer-progress"
SOURCES = "git ls-files -z | tar --create --null --ignore-failed-read --files-from=-"
BUILT = "cat target/ci/built.tar"
# Maven goes on after a failure, which the reports show.
GO_ON = "--fail-at-end -Dmaven.test.failure.ignore"
RELEASES = sorted(re.findall(r"\[(\d+\.\d+\.\d+)\]=", Path(".ci/build-release").read_text()))
# Those whose clusters upgrade node by node.
ROLLING_RELEASES = ("0.5.0", "0.6.0")
TOOLS = ("build", "s3-tools", *(f"release-{version}" for version in RELEASES))
SEEDS = "quarry.meta.simulation.SeedsTest#everySeedKeepsEveryPromiseAndTogetherTheyReachEveryRarePath"
CASE_OPTIONS = {"pages-agree-under-faults": "--cuts --voters", "refused-batches": "--faults"}


def fixed() -> list[Job]:
    """The jobs that can be described before the build."""
    # The profile names the classes in testing/acceptance, so -Dtest only leaves out those of other modules.
    hadoop = (f"{MAVEN} verify -Phadoop -pl testing/acceptance -am -Dtest=SparkTest"
              " -Dsurefire.failIfNoSpecifiedTests=false")
    return [
        Job("build", "build", ".ci/build"),
        Job("s3-tools", "build", ".ci/install-s3-tools"),
        Job("python-tools", "build", ".ci/install-python-tools"),
        Job("spark-jars", "build", ".ci/install-spark"),
        *(Job(f"release-{version}", "build", f".ci/build-release {version}", background=True)
          for version in RELEASES),
        Job("lint/scripts", "lint", ".ci/lint", background=True),
        # The compiler checks types and nullness, and runs Error Prone, on sources and tests.
        Job("lint/java", "lint", f"{MAVEN} --fail-at-end package -Plint,peers,hadoop -DskipTests",
            needs=("build",), tree=SOURCES, background=True),
        # The first command of these two runs no test, and fetches what the second needs.
        Job("verify", "verify",
            f"{MAVEN} --quiet test -pl storage/files -Dgroups=none\n"
            f".ci/offline .ci/with-postgres {MAVEN} --offline verify -Ppeers {GO_ON}",
            needs=("build", "s3-tools"), tree=BUILT),
        Job("hadoop", "hadoop", f"{hadoop} --quiet\n.ci/offline {hadoop} --offline -Pslow {GO_ON}",
            needs=("build", "s3-tools", "spark-jars"), tree=BUILT),
        # These two use Maven's repository while their nodes run, so they share the machine's network.
        Job("product/spark", "product",
            f"QUARRY_META_NO_BUILD=1 PORT={free_ports(7100)} .ci/spark 3.5.6 4.0.1 4.1.0",
            needs=("build", "spark-jars")),
        Job("product/release", "product", f"PORT={free_ports(7400)} .ci/release\n.ci/chart",
            needs=("build", "s3-tools"), tree=BUILT),
        python("python", "not (same_as_s3fs or under_faults)"),
        python("python-answers", "same_as_s3fs or under_faults"),
        # The tests' own fault runs are too small to reach paced batches, mass deletes or ingested tables.
        fault_run("large", "--large --voters 3 --listeners 4 --seconds 180"),
        fault_run("ranges", "--large --ranges --voters 3 --listeners 4 --seconds 120 --only "
                  "kill-listeners,pause-listeners,empty-disk,old-disk,left-behind,kill-leader,isolate-some"),
        *(fault_run(f"upgrade-{version}", "--voters 3 --listeners 3 --seconds 90 "
                    f"--upgrade-from target/release-{version}/cli/target/lib", f"release-{version}")
          for version in ROLLING_RELEASES),
        *(case(script) for script in sorted(Path("testing/cases").iterdir()) if is_program(script)),
    ]


def is_program(file: Path) -> bool:
    return file.is_file() and os.access(file, os.X_OK)


def case(script: Path) -> Job:
    environment = f"JAVA_HOME={junit.jdk()} QUARRY_META_NO_BUILD=1 CASE_KEEP=1 PYTHONDONTWRITEBYTECODE=1"
    command = f"{environment} .ci/offline {script} {CASE_OPTIONS.get(script.name, '')}"
    return Job(f"cases/{script.name}", "cases", command, (*TOOLS, "spark-jars"))


def python(name: str, tests: str) -> Job:
    command = f"JAVA_HOME={junit.jdk()} QUARRY_META_NO_BUILD=1 .ci/python -k '{tests}'"
    return Job(f"product/{name}", "product", command, ("build", "python-tools"))


def fault_run(name: str, options: str, *needs: str) -> Job:
    # The seed follows from the commit, so that a second try meets the same faults.
    # Only the end of a failed job's output may be seen, so the mirror's log and the verdict come last.
    seed = int(subprocess.check_output(["git", "rev-parse", "--short=8", "HEAD"]), 16)
    script = rf"""export QUARRY_META_NO_BUILD=1
.ci/offline ./quarry-meta faults run --dir /tmp/run --seed {seed} {options} | tee /tmp/run.out && exit
find /tmp/run -name '*.log' -not -path '*/data/*' -not -path '*/ledgerview/*' \
    -exec grep -Iq . {{}} \; -exec tail -vn20 {{}} \;
tail -vn40 /tmp/run/ledgerview/output.log || true
grep -A5 -E 'VIOLATIONS|^FAILED' /tmp/run.out || true
echo 'The fault run failed, with the seed {seed}'
exit 1"""
    return Job(f"faults/{name}", "faults", script, ("build", *needs), exclusive=True)


def seeds() -> Job:
    command = junit.execute(Path("testing/simulation"), [f"--select-method={SEEDS}"],
                            "-Dseeds=4000", "-XX:ActiveProcessorCount=6")
    return Job("seeds", "seeds", f".ci/offline {command}", background=True)


def of_class(test: TestClass, *filters: str) -> Job:
    postgres = ".ci/with-postgres" if uses_postgres(test.module) else ""
    command = junit.execute(test.module, [f"--select-class={test.name}", *filters])
    # A starved node can fill a disk this small: see journal/bugs/small-disk-at-full-speed.md.
    return Job(str(test), "slow", f".ci/offline {postgres} {command}", TOOLS,
               exclusive=str(test) == "acceptance/SmallDiskTest")


@cache
def uses_postgres(module: Path) -> bool:
    return any("QUARRY_TEST_POSTGRES" in source.read_text() for source in module.glob("src/test/**/*.java"))


def free_ports(first: int) -> int:
    """The first of ten ports on which nobody listens, since another run may use this machine."""
    def is_free(port: int) -> bool:
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                return False
        return True

    return next(port for port in range(first, first + 300, 10) if all(map(is_free, range(port, port + 10))))
