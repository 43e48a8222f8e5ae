"""The ways of docs/python.md to install the package, without a package index."""

import pathlib
import shutil
import subprocess
import sys

from conftest import BIN_DIRECTORY


def test_package_installs_from_wheel_and_git_url(tmp_path: pathlib.Path) -> None:
    def run_command(*command_line: str | pathlib.Path) -> None:
        subprocess.run(command_line, cwd=tmp_path, check=True)

    pip_flags = ("--no-deps", "--no-index", "--no-build-isolation")
    shutil.copytree(BIN_DIRECTORY.parent / "python", tmp_path / "python")
    run_command(sys.executable, "-m", "pip", "wheel", *pip_flags, "./python", "-w", "dist")
    (wheel,) = tmp_path.glob("dist/*.whl")
    for target, source in (("wheel", str(wheel)), ("git", f"git+{BIN_DIRECTORY.parent.as_uri()}#subdirectory=python")):
        run_command(sys.executable, "-m", "pip", "install", *pip_flags, "--target", target, source)
        assert (tmp_path / target / "quorate/py.typed").exists()
        subprocess.run([sys.executable, "-E", "-c", "from quorate import Client"], cwd=tmp_path / target, check=True)
