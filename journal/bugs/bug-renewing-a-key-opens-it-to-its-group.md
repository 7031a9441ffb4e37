# Renewing a key with an access list opens it to its group

Status: fixed.

**Who found it.** An independent, model-run test of the code against its libraries and the kernel, on `ec2cf762`.

**How it showed.** A key had the mode 0600 and an access list for its service. After `tessera cert` had renewed it, the service could not read it, and the file's group could.

**Cause.** The new file got the old mode and no list. Beside a list, the mode's bits for the group are the list's mask.

**Fix.** A restricted file that is replaced gets the old file's list before it gets its mode. The test showed the opposite case too: a key without
a list took one from its folder's default. An inherited list is now removed.

**Cost.** None.

**Test.** `a_restricted_file_keeps_its_access_list_and_inherits_none`, in `tessera-durable`.
