# An unused class of the script is sent only without data

## Problem

A stage may load a pickle file of a class that its code never names, as `torch.load` does for a whole model. So the script's other classes were sent too, with
their data if the stage named a function such as `load`. A password in a mailer class then reached the workers and `--state`. A literal inside a method was sent even without such a name.

## Options

| Option | Result |
|---|---|
| Decide by the names of functions, and cut environment values out of the pickle | The earlier rule. `json.load` sufficed to send a literal secret |
| Send no unused class | Safe, but every pickle of a script's model would need a reference |
| **Send it only if it holds and reads nothing but code and numbers** | Chosen. A string or bytes in a method counts as data. Identifiers and docstrings do not |

Any other class fails when it is unpickled, with the statement that makes the stage refer to it. That costs one line in a script whose pickled class has a string, such as `padding="same"`.
