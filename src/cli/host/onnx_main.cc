// tariff-host with ONNX Runtime. The other programs give way to it for --models.
#include <CLI/CLI.hpp>

#include "fennel/daemon/stock_host.h"
#include "tariff/models/onnx/onnx_file.h"
#include "tariff/node/host/host_flags.h"

int main(int argc, char** argv) {
  CLI::App app(fennel::kStockHostSummary, "tariff-host");
  return tariff::ParseAndRun(app, argc, argv,
                             fennel::AddStockHost(app, tariff::MakeHost, tariff::models::OpenOnnxFile));
}
