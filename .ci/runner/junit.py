"""Finds the build's test classes, runs one in JUnit's console as Surefire would, and reads reports."""
import os
import platform
import re
import shlex
import subprocess
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import NamedTuple
from xml.etree import ElementTree

POM = "{http://maven.apache.org/POM/4.0.0}"
QUICK, SLOW = "--exclude-tag=slow", "--include-tag=slow"


class TestClass(NamedTuple):
    module: Path
    name: str

    @property
    def simple_name(self) -> str:
        return self.name.rpartition(".")[2]

    def is_compiled(self) -> bool:
        return (self.module / f"target/test-classes/{self.name.replace('.', '/')}.class").exists()

    def __str__(self) -> str:
        return f"{self.module.name}/{self.simple_name}"


@dataclass
class Result:
    test_class: str
    test: str
    is_skipped: bool
    failure: str | None


@cache
def jdk() -> Path:
    for home in [Path(os.environ.get("JAVA_HOME", "")), *sorted(Path("/usr/lib/jvm").glob("*"))]:
        release = home / "release"
        version = re.search(r'JAVA_VERSION="(\d+)', release.read_text()) if release.is_file() else None
        if version and int(version[1]) >= 25:
            return home
    raise SystemExit("The tests need JDK 25. Install one, then set JAVA_HOME to it.")


def modules() -> list[Path]:
    named = [Path(name.text or "") for name in ElementTree.parse("pom.xml").findall(f"{POM}modules/*")]
    return [module for module in named if (module / "src/test/java").is_dir()]


def console(module: Path, *jvm_options: str) -> list[str]:
    """The command that starts the console, in the module's folder, with the poms' options for tests."""
    def arg_line(folder: Path) -> str:
        return ElementTree.parse(folder / "pom.xml").findtext(f".//{POM}argLine") or "${argLine}"

    base = module.resolve()
    options = (arg_line(module).replace("${argLine}", arg_line(Path()))
               .replace("${project.basedir}", str(base)).replace("${native.arch}", platform.machine()))
    path = f"{base}/target/test-classes:{base}/target/classes:{(base / 'target/test-class-path').read_text()}"
    return ["env", f"--chdir={base}", f"{jdk()}/bin/java", "-ea", *options.split(),
            *jvm_options, "-cp", path, "org.junit.platform.console.ConsoleLauncher"]


def execute(module: Path, arguments: list[str], *jvm_options: str) -> str:
    return shlex.join([*console(module, *jvm_options), "execute", *arguments, "--include-classname=.*",
                       "--fail-if-no-tests", "--details=testfeed", "--disable-ansi-colors",
                       "--reports-dir=/tmp/reports"])


def method_filter(pattern: str) -> str:
    return f"--include-methodname=.*#{pattern.replace('*', '.*')}"


def discover(tag_filter: str) -> set[TestClass]:
    """The compiled classes, whatever their names, that have a test which the filter takes."""
    def in_module(module: Path) -> set[TestClass]:
        command = [*console(module, "-XX:TieredStopAtLevel=1"), "discover", "--details=flat", tag_filter,
                   "--scan-class-path=target/test-classes", "--include-classname=.*"]
        listing = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout
        return {TestClass(module, name) for name in re.findall(r"\[class(?:-template)?:([\w.]+)", listing)}

    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        return set().union(*pool.map(in_module, modules()))


def in_sources() -> set[TestClass]:
    """The classes that are named as tests, in every module and profile."""
    files = subprocess.check_output("git ls-files --cached --others --exclude-standard".split(), text=True)
    found = re.finditer(r"^(.+)/src/(?!main/)\w+/java/(.+Test)\.java$", files, re.MULTILINE)
    return {TestClass(Path(file[1]), file[2].replace("/", ".")) for file in found if Path(file[0]).exists()}


def read(reports: Iterable[Path]) -> Iterator[Result]:
    for report in reports:
        for case in ElementTree.parse(report).iter("testcase"):
            problems = [part.text or "" for part in case if part.tag in ("failure", "error")]
            failure = " ".join(problems[0].split()) if problems else None
            outer = case.get("classname", "").partition("$")[0]
            yield Result(outer, case.get("name", ""), case.find("skipped") is not None, failure)
