# A hot partition was never merged
