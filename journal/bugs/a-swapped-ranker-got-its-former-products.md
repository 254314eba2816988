# A swapped ranker got requests for its former products

**Found by** an independent, model-run check of products.

**How it showed.** A gRPC ranker restarted with other products, and its host sent it 84 requests for scorers that it no longer listed. One that ignores `request.product` would have ranked them with the wrong model.

**Cause.** A host kept the ranker's first description for good.

**Fix.** If the ranker names products, each lane asks for the description again on each new connection, before it sends a request. Checking only in the probe was not enough, since an idle host does not notice a restart.

**Test.** `RemoteLanesTest.ARankerThatComesBackWithAnotherProductGetsNoRequest`.
