#!/usr/bin/env bash
# Checks every Python file with ruff and `mypy --strict`, but for those that unlinted-python.txt lists.
# With --fix, ruff first formats the files and mends what it can.
set -euo pipefail
cd "$(dirname "$0")/.."

tools=target/python-lint
if ! cmp -s scripts/lint-requirements.txt $tools/installed; then
  python3 -c 'import ensurepip' 2>/dev/null || scripts/install-packages.sh python3-venv
  python3 -m venv --clear $tools
  $tools/bin/pip install --quiet --disable-pip-version-check --requirement scripts/lint-requirements.txt
  cp scripts/lint-requirements.txt $tools/installed
fi

listed=$(git ls-files --cached --others --exclude-standard '*.py' tests/bugs/run)
mapfile -t files < <(grep -vxFf scripts/unlinted-python.txt <<<"$listed")
if [ "${1:-}" = --fix ]; then
  $tools/bin/ruff check --quiet --fix-only "${files[@]}"
  $tools/bin/ruff format --quiet "${files[@]}"
fi
$tools/bin/ruff check --quiet "${files[@]}"
$tools/bin/ruff format --quiet --diff "${files[@]}"

# A folder at a time, since scripts in different folders may have the same name.
for folder in $(dirname "${files[@]}" | sort -u); do
  group=()
  for file in "${files[@]}"; do [ "$(dirname "$file")" != "$folder" ] || group+=("$file"); done
  $tools/bin/mypy --no-error-summary "${group[@]}"
done
echo "ruff and mypy pass ${#files[@]} files."
