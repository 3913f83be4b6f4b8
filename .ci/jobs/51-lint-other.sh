# Linters for shell, Python and JavaScript. sdk/install-for-tests runs mypy and tsc, and for Java "javac -Xlint:all -Werror".
#: lane computing
#: needs shellcheck pyflakes3 oxlint sdks
. .ci/sdks
.ci/together 2 <<-'END'
	git ls-files '.ci/jobs/*' | xargs shellcheck --external-sources --shell bash
	git grep -l -E '^#(!.*[/ ](ba)?sh$| shellcheck shell)' -- ':!*.md' ':!*.go' ':!*.txt*' | xargs shellcheck --external-sources
	{ git ls-files '*.py' && git grep -l '^#!.*python'; } | sort -u | xargs pyflakes3
	git ls-files '*.js' '*.mjs' '*.ts' | xargs "$VERDICT_CI_SCRATCH/oxlint/node_modules/.bin/oxlint" --deny-warnings
END
