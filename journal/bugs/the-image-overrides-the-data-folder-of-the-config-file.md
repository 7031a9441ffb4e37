# The image overrode the data folder of the config file

Status: fixed.

An independent, model-run test of the code against its libraries and services found this. With the image's variables, a
node ignored its file's `data-dir` and `listen`. It wrote to a volume without a name, so new containers started empty.

## Cause

The image set its defaults as `TESSERA_DATA_DIR`, `TESSERA_LISTEN` and `TESSERA_LOG_FORMAT`, and a variable wins over
the file.

## Fix

The image sets `TESSERA_DEFAULT_DATA_DIR` and its like, which rank below the file. That alone would have emptied the
nodes of anyone whose data the bug had put in `/var/lib/tessera`. So a node refuses to begin on an empty folder while
the image's default folder has a node's disk.

## Cost

Whoever relied on the override must correct the file before the upgrade, as the changelog says.

## Test

`operating::the_config_file_wins_over_the_image_but_leaves_no_data_behind` takes its variables from the Containerfile.
