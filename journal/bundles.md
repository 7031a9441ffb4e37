# Bundles

Being measured.
