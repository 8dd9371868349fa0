"""Builds the Python package, leaving its native module to CMake."""

import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

TOP = Path(__file__).resolve().parent


class BuildWithCMake(build_ext):
    def build_extension(self, ext: Extension) -> None:
        build = Path(self.build_temp).resolve()
        options = {
            "CMAKE_BUILD_TYPE": "Release",
            "CMAKE_UNITY_BUILD": "ON",
            "HEARSAY_BUILD_PYTHON": "ON",
            "HEARSAY_BUILD_PROGRAM": "OFF",
            "HEARSAY_BUILD_TESTS": "OFF",
            "HEARSAY_INSTALL": "OFF",
            "Python3_EXECUTABLE": sys.executable,
        }
        defines = [f"-D{name}={value}" for name, value in options.items()]
        subprocess.run(["cmake", "-S", str(TOP), "-B", str(build), *defines], check=True)
        jobs = os.environ.get("CMAKE_BUILD_PARALLEL_LEVEL", str(len(os.sched_getaffinity(0))))
        subprocess.run(
            ["cmake", "--build", str(build), "--target", "python_native", "--parallel", jobs],
            check=True,
        )
        module = Path(self.get_ext_fullpath(ext.name))  # type: ignore[no-untyped-call]
        module.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(build / "python" / "hearsay" / module.name, module)


setup(
    version=re.findall(r"project\(Hearsay VERSION (\S+)", (TOP / "CMakeLists.txt").read_text())[0],
    package_dir={"": "python"},
    packages=["hearsay"],
    package_data={"hearsay": ["py.typed", "*.pyi"]},
    ext_modules=[Extension("hearsay._native", sources=[], py_limited_api=True)],
    cmdclass={"build_ext": BuildWithCMake},
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
