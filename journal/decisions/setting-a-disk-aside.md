# Setting a disk aside

Status: current.

**Problem.** A node whose disk is damaged, half missing or rolled back must come back as a new member
with the same command line (R14), must never come back with half of its old state, and must not destroy
what may be the last copy of a range. Nothing here was a matter of measurement.

**One parent for both halves.** With `journal/` and `store/` side by side in the data folder, moving
them takes two renames and a note of intent, and "one is missing" cannot be told from "the first start
crashed". Under `current/`, one rename makes both and one rename removes both.

**In the same process, not by `exec`.** Starting the program again would be less code, but it drops the
clients' connections, depends on the binary still being where it was, and cannot be tested in one
process. Instead all threads that touch a disk live in one `thread::scope`, so the compiler shows that
none outlives the life that it worked for.

**When to delete.** Keeping simply the newest three is wrong: a node that is damaged four times in a row
would delete the only disk that held data. Older ones go only once the map shows no lost member of this
node's name, which means that every range it held has been filled elsewhere.

**What failed.** The store's mark was first the only witness that a journal had held anything. A test
found, once in fifteen runs, a node whose store had yet to be written to: its ruined journal passed
for an empty one. It joined as a new member, which is safe, but silently and over the old files. The
file `USED`, made after the first sync, closes that gap.

**What is not damage.** A journal record whose checksum holds but which does not decode stops the start.
It means that the format changed, every node would meet it, and all would set their disks aside at once.
