# A model's file served under another release's manifest

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** After 12 of 31 swaps of the folder, the new model got its features in the old order for about a second. If the new manifest was refused, that lasted.
- **Cause.** The manifest and the files were read at different moments, and adopted separately.
- **Fix.** A file is loaded only if the manifest, read between two equal stamps of the file, is the adopted one.
- **Cost.** No file is loaded while the manifest is refused.
- **Test.** `ShelfTest.WheneverAFolderIsSwapped*`, `test_only_a_sound_file_replaces_a_model`
