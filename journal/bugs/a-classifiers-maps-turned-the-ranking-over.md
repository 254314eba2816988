# A classifier's maps turned the ranking upside down

- **Found by** an independent, model-run check of the connectors.
- **How it showed.** With the classes `skip` and `click`, every answer held the five worst items.
- **Cause.** A map's values were taken in the order of its keys.
- **Fix.** The classes' order is read from the file's `ZipMap`.
- **Cost.** A `column` that was chosen to make up for the sorting must change.
- **Test.** `test_a_classifier_scores_by_its_second_class`
