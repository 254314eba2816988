#pragma once

#include <string>

// What tells replicas with one configuration apart.
namespace tariff {

std::string MachineName();

// The machine's and the process's, as a name that a policy can hold.
std::string ProcessName();

// Whether HOST:PORT stands for all of this machine's addresses.
bool IsWildcard(const std::string& address);

// Where other machines reach one that listens there.
std::string ReachableAddress(const std::string& listen);

}  // namespace tariff
