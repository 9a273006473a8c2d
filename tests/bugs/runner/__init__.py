"""The program behind tests/bugs/run."""
