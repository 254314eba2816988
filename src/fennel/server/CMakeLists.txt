tariff_library(fennel_server fennel_daemon)
tariff_grpc_service(fennel_server tariff/v1/ranker)
