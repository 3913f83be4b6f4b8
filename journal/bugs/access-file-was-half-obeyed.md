# A slip in an access file granted every slot

**Found by** a model-run test of incidents, and one of the front door.

**How it showed.** The entry `- !batch/payroll/` gave its identity every slot. `rate: 0.5` lifted the limit, and a revocation after `---` was ignored. The node logged `reloaded`.

**Cause.** YAML reads a tag with no value as the empty string. The library cuts a fraction off, and decodes one document.

**Fix.** `textfile.DecodeYAML` refuses a tag, an empty entry that is not in quotes, a fraction for a whole number and a second document, each with its line. It also reads the cluster file and the list for `node apply`.

**Tests.** `TestAnAccessFileIsObeyedWholeOrRefusedWithItsCause`.

**Cost.** A node does not start on such a file. Each file is parsed twice.
