#pragma once

#include <filesystem>
#include <string>

namespace tariff::join {

struct JoinOptions {
  // Any server's HOST or HOST:PORT. Empty for a machine that does not join.
  std::string server;
  // If empty, the secret is in TARIFF_SECRET.
  std::filesystem::path secret_file;
  // Revokes a machine that has the same name, and takes its place.
  bool replace = false;
  // For a server: it goes on even if it leaves too few voters that have kept their folders.
  bool accept_loss = false;
  // The machine's folder. Empty for the default.
  std::filesystem::path data;
};

}  // namespace tariff::join
